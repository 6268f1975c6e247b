"""Checks Django's ORM, with a time zone, against the dashboard tables. The PG* variables name the server."""
import datetime
import io

import django
from django.conf import settings
from django.core.management import call_command
from django.db import connection, models, transaction
from django.db.models.functions import JSONArray, JSONObject, TruncDay

ZONE = "America/New_York"
settings.configure(
    USE_TZ=True, TIME_ZONE=ZONE,
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": "sluice", "TIME_ZONE": ZONE}})
django.setup()


class Event(models.Model):
    event_id = models.BigIntegerField(primary_key=True)
    tenant_id = models.IntegerField()
    country = models.TextField()

    class Meta:
        app_label = "dashboard"
        db_table = "events"
        managed = False


tenant = Event.objects.aggregate(first=models.Min("tenant_id"))["first"]
with connection.cursor() as cursor:
    cursor.execute("SELECT current_setting('TimeZone'), count(*) FROM events WHERE tenant_id = %s", [tenant])
    zone, row_count = cursor.fetchone()
    assert zone == ZONE, zone
    with transaction.atomic():
        cursor.execute("SELECT set_config('sluice.tenant', %s, true)", [str(tenant)])
        assert Event.objects.count() == row_count > 0
        assert sum(1 for _ in Event.objects.iterator(chunk_size=500)) == row_count
assert Event.objects.count() > row_count

instant = models.Value(datetime.datetime(2026, 3, 9, 3, tzinfo=datetime.timezone.utc))
event = Event.objects.filter(tenant_id__in=[0, tenant], country__icontains="").annotate(day=TruncDay(instant)).first()
assert event.day.isoformat() == "2026-03-08T00:00:00-05:00", event.day

document = JSONObject(country="country", ids=JSONArray("event_id", "tenant_id"))
expected = {"country": event.country, "ids": [event.event_id, event.tenant_id]}
assert Event.objects.annotate(document=document).get(event_id=event.event_id, document__contains=expected).document == expected

source = io.StringIO()
call_command("inspectdb", "events", stdout=source)
assert "event_time = models.DateTimeField(" in source.getvalue(), source.getvalue()
