"""Checks SQLAlchemy's reflection against the dashboard tables. The PG* variables name the server."""
import sqlalchemy

engine = sqlalchemy.create_engine("postgresql://")
inspector = sqlalchemy.inspect(engine)
assert "public" in inspector.get_schema_names()
assert "events" in inspector.get_table_names()

events = sqlalchemy.Table("events", sqlalchemy.MetaData(), autoload_with=engine)
assert isinstance(events.c.event_time.type, sqlalchemy.DateTime), events.c.event_time.type
with engine.connect() as connection:
    query = sqlalchemy.select(events.c.tenant_id, sqlalchemy.func.count()).where(events.c.tenant_id == 1).group_by(events.c.tenant_id)
    tenant_id, event_count = connection.execute(query).one()
    assert tenant_id == 1 and event_count > 0
