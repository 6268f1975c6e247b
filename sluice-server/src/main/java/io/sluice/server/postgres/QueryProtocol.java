package io.sluice.server.postgres;

import io.sluice.execution.result.ResultFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.session.RequestSizes;
import io.sluice.sql.ast.Statement;
import java.util.List;

/** Dispatches the messages of an authenticated session, and recovers from their errors. */
final class QueryProtocol {
  /** The types of the messages that a client may send after startup. */
  private static final String MESSAGE_TYPES = "QPBDECSHXFdcf";

  /** The statements of a simple query that run before other connections get the thread. */
  private static final int MAX_TURN_STATEMENT_COUNT = 32;

  private final Session session;
  private final PortalExecutor executor;
  private final ExtendedProtocol extended;

  /** Whether the current message is answered by a ReadyForQuery of its own. */
  private boolean isSelfSynchronizing;

  private boolean isSkippingToSync;

  /** Opens {@code session} and tells the client that it is ready. */
  QueryProtocol(Session session) {
    this.session = session;
    this.executor = new PortalExecutor(session);
    this.extended = new ExtendedProtocol(session, executor);
    session.openSession();
    finishCycle();
  }

  static void checkMessageType(char type) {
    if (MESSAGE_TYPES.indexOf(type) < 0) {
      throw MessageBody.createProtocolError("invalid frontend message type " + (int) type);
    }
  }

  /** Starts handling one message. {@code body} is valid only during the call. */
  Operation handleMessage(char type, MessageBody body) {
    if (isSkippingToSync && type != 'S' && type != 'X') {
      return Operation.COMPLETED;
    }
    isSelfSynchronizing = type == 'Q' || type == 'F';
    switch (type) {
      case 'Q' -> {
        return startSimpleQuery(body);
      }
      case 'P' -> {
        return extended.handleParse(body);
      }
      case 'E' -> {
        return extended.handleExecute(body);
      }
      case 'B' -> {
        return extended.handleBind(body);
      }
      case 'D' -> extended.handleDescribe(body);
      case 'C' -> extended.handleClose(body);
      case 'S' -> {
        isSkippingToSync = false;
        finishCycle();
      }
      case 'H' -> session.writer.socket().flushOutput();
      case 'X' -> session.connection.closeConnection();
      case 'F' -> throw QueryException.createUnsupported("the function call protocol");
      default -> {
        // The protocol ignores COPY messages outside a COPY.
      }
    }
    return Operation.COMPLETED;
  }

  /** Reports a message that was skipped for its size. Throws {@code error} if it must be fatal. */
  void refuseMessage(char type, QueryException error) {
    if (error.getSqlState() == SqlState.PROTOCOL_VIOLATION || "QPB".indexOf(type) < 0) {
      throw error;
    } else if (!isSkippingToSync) {
      isSelfSynchronizing = type == 'Q';
      reportError(error);
    }
  }

  String getMemoryOwner() {
    return session.getMemoryOwner();
  }

  /** Releases what the handling of the last message has reserved. */
  void releaseRequest() {
    session.reserveRequestBytes(0);
  }

  /** Reports the failure of the current message. */
  void reportError(QueryException error) {
    session.writer.writeError("ERROR", error);
    session.abortTransaction(error);
    if (isSelfSynchronizing) {
      finishCycle();
    } else {
      isSkippingToSync = true;
      session.writer.socket().flushOutput();
    }
  }

  void closeSession() {
    session.closeSession();
  }

  /** Commits an implicit transaction and sends everything up to a ReadyForQuery. */
  private void finishCycle() {
    if (isSelfSynchronizing) {
      // The portal of a simple query refers to its text, which is no longer reserved.
      session.objects.closePortal("");
    }
    if (session.transaction.getStatus() == Transaction.Status.IDLE) {
      session.endTransaction(true);
    }
    session.reportChangedSettings();
    session.writer.writeReadyForQuery(session.transaction.getStatus().code);
    session.writer.socket().flushOutput();
  }

  private Operation startSimpleQuery(MessageBody body) {
    String text = body.readString();
    body.expectEnd();
    session.objects.closeStatement("");
    return session.awaitValue(
        session.server.gateway().splitStatements(session.getSessionState(), text),
        statements -> {
          session.reserveRequestBytes(RequestSizes.estimateStatementBytes(text));
          if (statements.isEmpty()) {
            session.writer.writeEmptyMessage(MessageWriter.EMPTY_QUERY_RESPONSE);
          }
          return new SimpleQuery(text, statements);
        });
  }

  /** Runs the statements of one Query message in order, each in the unnamed portal. */
  private final class SimpleQuery implements Operation {
    private final String text;
    private final List<Statement> statements;
    private int nextIndex;

    /** The index of the first statement from {@code nextIndex} on that is not a SET. */
    private int settingsEndIndex;

    private Operation current = COMPLETED;

    SimpleQuery(String text, List<Statement> statements) {
      this.text = text;
      this.statements = statements;
    }

    @Override
    public boolean advance() {
      for (int stepCount = 0; current.advance(); stepCount++) {
        current = COMPLETED;
        if (nextIndex == statements.size()) {
          finishCycle();
          return true;
        } else if (!session.writer.socket().checkCapacity()) {
          return false;
        } else if (stepCount == MAX_TURN_STATEMENT_COUNT) {
          session.connection.yieldEventLoop();
          return false;
        }
        Statement statement = statements.get(nextIndex++);
        Portal portal =
            new Portal(
                PreparedStatement.createSimple(statement, text),
                List.of(),
                ResultFormat.POSTGRES_TEXT,
                session.transaction.createContext(statement, session.objects));
        session.objects.addSimplePortal(portal);
        session.transaction.setQueryPending(findPendingQuery());
        current = executor.executePortal(portal, Long.MAX_VALUE, true);
      }
      return false;
    }

    private boolean findPendingQuery() {
      settingsEndIndex = Math.max(settingsEndIndex, nextIndex);
      while (settingsEndIndex < statements.size()
          && statements.get(settingsEndIndex) instanceof Statement.SetSetting) {
        settingsEndIndex++;
      }
      return settingsEndIndex < statements.size()
          && PreparedStatement.findQuery(statements.get(settingsEndIndex)) != null;
    }
  }
}
