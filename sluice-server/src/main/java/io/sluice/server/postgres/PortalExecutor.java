package io.sluice.server.postgres;

import io.netty.channel.EventLoop;
import io.sluice.cluster.api.StatementDescription;
import io.sluice.columnar.Column;
import io.sluice.execution.result.ResultFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.session.ParameterValue;
import io.sluice.server.session.QueryGateway;
import io.sluice.server.session.ResultStream;
import io.sluice.sql.ast.CopyOptions;
import io.sluice.sql.ast.Statement;
import io.sluice.sql.ast.Statement.QueryText;
import io.sluice.sql.parser.SqlParsing;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes portals, for both the simple and the extended protocol. */
final class PortalExecutor {
  /** A COPY fixes its format before its columns are known. */
  private static final ResultFormat ALL_COLUMNS_BINARY = createFormat(Short.MAX_VALUE, true);

  private static final String WARNING_SQLSTATE = "01000";

  private final Session session;
  private final MessageWriter writer;

  PortalExecutor(Session session) {
    this.session = session;
    this.writer = session.writer;
  }

  /** Returns the columns of the rows that a statement sends, or null if it sends none. */
  @Nullable List<Column> findColumns(PreparedStatement prepared) {
    return switch (prepared.statement()) {
      case QueryText _ -> prepared.columns();
      case Statement.ShowSetting show -> QueryGateway.getShowColumns(show.name());
      case Statement.FetchCursor fetch when !fetch.move() ->
          findColumns(session.objects.getPortal(fetch.name()).getPrepared());
      case null, default -> null;
    };
  }

  /**
   * Starts or resumes {@code portal}.
   *
   * @param rowLimit the rows after which the portal is suspended
   * @param isSimple whether the rows are preceded by their description, as in a simple query
   */
  Operation executePortal(Portal portal, long rowLimit, boolean isSimple) {
    return session.runStatementStep(
        portal.getPrepared().sql(), () -> startStatement(portal, rowLimit, isSimple));
  }

  private Operation startStatement(Portal portal, long rowLimit, boolean isSimple) {
    Statement statement = portal.getStatement();
    session.checkRunnable(statement);
    switch (statement) {
      case null -> writer.writeEmptyMessage(MessageWriter.EMPTY_QUERY_RESPONSE);
      case QueryText _, Statement.ShowSetting _ -> {
        return sendResult(portal, statement, rowLimit, isSimple);
      }
      case Statement.CopyOut _ -> {
        return sendResult(portal, statement, Long.MAX_VALUE, false);
      }
      case Statement.CopyIn copy -> {
        CopyInOperation operation = new CopyInOperation(session, copy);
        session.setCopyIn(operation);
        return operation;
      }
      case Statement.FetchCursor fetch -> {
        return fetchFromCursor(portal, fetch, rowLimit, isSimple);
      }
      case Statement.DeclareCursor declaration -> {
        return declareCursor(portal, declaration);
      }
      default -> writer.writeCommandComplete(new SessionCommands(session).runCommand(statement));
    }
    return Operation.COMPLETED;
  }

  private Operation sendResult(
      Portal portal, Statement statement, long rowLimit, boolean isSimple) {
    // The query may read pg_stat_activity as soon as it starts.
    session.setRunningPortal(portal);
    RowSender rows =
        openRows(
            portal,
            statement instanceof Statement.CopyOut copy
                ? findCopyFormat(copy, portal)
                : portal.getFormat());
    rows.beginRun(isSimple);
    return runRows(
        portal,
        rows,
        rowLimit,
        false,
        progress -> {
          if (progress == RowSender.Progress.LIMIT_REACHED) {
            writer.writeEmptyMessage(MessageWriter.PORTAL_SUSPENDED);
            return;
          }
          writer.writeCommandComplete(
              switch (statement) {
                case QueryText query when SqlParsing.isExplain(query.sql()) -> "EXPLAIN";
                case Statement.ShowSetting _ -> "SHOW";
                case Statement.CopyOut _ -> "COPY " + rows.getRunRowCount();
                default -> "SELECT " + rows.getRunRowCount();
              });
        });
  }

  private static ResultFormat findCopyFormat(Statement.CopyOut copy, Portal portal) {
    return switch (copy.options().format()) {
      case TEXT, CSV -> portal.getFormat();
      case BINARY -> ALL_COLUMNS_BINARY;
      case ARROW -> ResultFormat.fromProtocol(ResultFormat.Protocol.ARROW);
      case ARROW_FILE -> ResultFormat.fromProtocol(ResultFormat.Protocol.ARROW_FILE);
      case PARQUET -> ResultFormat.fromProtocol(ResultFormat.Protocol.PARQUET);
    };
  }

  private CopyOutput createCopyOutput(
      CopyOptions options, ResultStream stream, ResultFormat format, PortalContext context) {
    return format.protocol().isFile()
        ? new FileCopyWriter(writer, stream, format, context)
        : new CopyWriter(writer, options, stream);
  }

  private Operation fetchFromCursor(
      Portal portal, Statement.FetchCursor fetch, long rowLimit, boolean isSimple) {
    Portal cursor = session.objects.getPortal(fetch.name());
    if (!(cursor.getStatement() instanceof QueryText)) {
      throw new QueryException(
          SqlState.INVALID_CURSOR_NAME, "portal \"" + fetch.name() + "\" does not hold a query");
    }
    // Workers encode the rows, so the first FETCH fixes their format.
    ResultFormat format = isSimple || fetch.move() ? cursor.getFormat() : portal.getFormat();
    RowSender rows = openRows(cursor, format);
    if (!fetch.move()) {
      if (!rows.getFormat().equals(format)) {
        throw QueryException.createUnsupported("changing the result format of an open cursor");
      }
      List<Column> columns = cursor.getPrepared().columns();
      if (isSimple && columns != null) {
        writer.writeRowDescription(columns, format, cursor.getPrepared().hasFixedDecimalTypes());
      }
    }
    long fetchCount =
        portal.getRemainingFetchCount() < 0 ? fetch.rowCount() : portal.getRemainingFetchCount();
    session.setRunningPortal(cursor);
    rows.beginRun(false);
    return runRows(
        cursor,
        rows,
        fetch.move() ? fetchCount : Math.min(rowLimit, fetchCount),
        fetch.move(),
        progress -> {
          portal.setRemainingFetchCount(fetchCount - rows.getRunRowCount());
          if (progress == RowSender.Progress.LIMIT_REACHED && rows.getRunRowCount() < fetchCount) {
            writer.writeEmptyMessage(MessageWriter.PORTAL_SUSPENDED);
          } else {
            writer.writeCommandComplete(
                (fetch.move() ? "MOVE " : "FETCH ") + rows.getRunRowCount());
          }
        });
  }

  /** Returns the operation that sends one run of rows, and the end marker if they are the last. */
  private Operation runRows(
      Portal portal,
      RowSender rows,
      long rowLimit,
      boolean isSkipping,
      Consumer<RowSender.Progress> completion) {
    ResultStream stream = rows.getStream();
    boolean wasComplete = stream.isComplete();
    boolean isFirstRun = stream.getRowCount() == 0;
    return () -> {
      RowSender.Progress progress = rows.sendRows(writer, rowLimit, isSkipping);
      if (progress == RowSender.Progress.WAITING) {
        return false;
      }
      if (isFirstRun) {
        portal.getContext().listStagedChanges().forEach(new SessionCommands(session)::runCommand);
      }
      String warning = portal.getContext().takeWarning();
      if (warning != null) {
        writer.writeWarning(WARNING_SQLSTATE, warning);
      }
      session.setRunningPortal(null);
      String queryId = stream.getQueryId();
      if (stream.isComplete() && !wasComplete && queryId != null && session.acceptsNotices()) {
        writer.writeEndMarker(queryId, stream.getRowCount(), stream.formatChecksum());
      }
      completion.accept(progress);
      return true;
    };
  }

  /** Returns the portal's rows, after starting its statement in {@code format} if necessary. */
  private RowSender openRows(Portal portal, ResultFormat format) {
    portal.getContext().checkTenant(session.getSessionState().tenant());
    RowSender rows = portal.getRows();
    if (rows != null) {
      return rows;
    }
    QueryGateway gateway = session.server.gateway();
    EventLoop eventLoop = session.connection.getChannel().eventLoop();
    Statement statement = portal.getStatement();
    QueryText query = PreparedStatement.findQuery(statement);
    ResultStream stream;
    if (query != null) {
      stream =
          gateway.startQuery(
              portal.getContext().createState(),
              query.sql(),
              portal.getParameters(),
              format,
              eventLoop,
              session.connection.getWakeUpAction());
    } else {
      String key = statement instanceof Statement.ShowSetting show ? show.name() : null;
      stream = gateway.showSetting(session.transaction.getSettings(), key, format, eventLoop);
    }
    rows =
        new RowSender(
            stream,
            format,
            query,
            findColumns(portal.getPrepared()),
            statement instanceof Statement.CopyOut copy
                ? createCopyOutput(copy.options(), stream, format, portal.getContext())
                : null);
    portal.setRows(rows);
    return rows;
  }

  private Operation declareCursor(Portal portal, Statement.DeclareCursor declaration) {
    if (!declaration.withHold()) {
      session.transaction.requireBlock("DECLARE CURSOR");
    }
    return session.describeQuery(
        declaration.query(),
        ParameterValue.listTypes(portal.getParameters()),
        description -> {
          session.objects.addPortal(
              declaration.name(), createCursor(portal, declaration, description));
          writer.writeCommandComplete("DECLARE CURSOR");
        });
  }

  private static ResultFormat createFormat(int columnCount, boolean isBinary) {
    BitSet binaryColumns = new BitSet();
    binaryColumns.set(0, columnCount, isBinary);
    return new ResultFormat(ResultFormat.Protocol.POSTGRES, binaryColumns);
  }

  private static Portal createCursor(
      Portal portal, Statement.DeclareCursor declaration, StatementDescription description) {

    // Positions refer to the text of the FETCH that reports an error, so the offset is dropped.
    QueryText query = new QueryText(declaration.query().sql(), 0);
    Portal cursor =
        new Portal(
            new PreparedStatement(
                query,
                query.sql(),
                portal.getPrepared().parameterOids(),
                ParameterValue.listTypes(portal.getParameters()),
                description.columns()),
            portal.getParameters(),
            createFormat(description.columns().size(), declaration.binary()),
            portal.getContext());
    if (declaration.withHold()) {
      cursor.markHoldable();
    }
    return cursor;
  }
}
