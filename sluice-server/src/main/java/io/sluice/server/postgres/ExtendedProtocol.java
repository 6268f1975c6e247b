package io.sluice.server.postgres;

import static io.sluice.server.postgres.MessageBody.createProtocolError;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.AsciiString;
import io.sluice.cluster.api.SessionState;
import io.sluice.columnar.Column;
import io.sluice.columnar.DataType;
import io.sluice.columnar.PostgresType;
import io.sluice.columnar.TypeKind;
import io.sluice.columnar.text.ParsingMemory;
import io.sluice.execution.result.ResultFormat;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.server.session.ParameterValue;
import io.sluice.server.session.RequestSizes;
import io.sluice.sql.ast.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Handles Parse, Bind, Describe, Execute and Close. */
final class ExtendedProtocol {
  /** The position of the element count in a binary array. */
  private static final int ARRAY_LENGTH_OFFSET = 3 * Integer.BYTES;

  private final Session session;
  private final PortalExecutor executor;
  private final MessageWriter writer;

  ExtendedProtocol(Session session, PortalExecutor executor) {
    this.session = session;
    this.executor = executor;
    this.writer = session.writer;
  }

  Operation handleParse(MessageBody body) {
    String name = body.readString();
    String sql = body.readString();
    int[] declaredOids = new int[body.readUnsignedShort()];
    List<DataType> declaredTypes = new ArrayList<>(declaredOids.length);
    for (int index = 0; index < declaredOids.length; index++) {
      declaredOids[index] = body.readInt();
      declaredTypes.add(
          StringParameters.restoreDeclaredType(
              findParameterType(declaredOids[index], index), declaredOids[index]));
    }
    body.expectEnd();
    if (name.isEmpty()) {
      session.objects.closeStatement(name);
    }
    session.reserveRequestBytes(RequestSizes.estimateTextBytes(name));
    return session.awaitValue(
        session.server.gateway().splitStatements(session.getSessionState(), sql),
        statements ->
            session.runStatementStep(
                sql, () -> prepareStatement(name, sql, statements, declaredOids, declaredTypes)));
  }

  private Operation prepareStatement(
      String name,
      String sql,
      List<Statement> statements,
      int[] declaredOids,
      List<DataType> declaredTypes) {
    session.reserveRequestBytes(
        RequestSizes.estimateStatementBytes(sql) + RequestSizes.estimateTextBytes(name));
    if (statements.size() > 1) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    Statement statement = statements.isEmpty() ? null : statements.getFirst();
    session.checkRunnable(statement);
    Statement.QueryText query = PreparedStatement.findQuery(statement);
    if (query == null) {
      completeParse(name, statement, sql, declaredOids, declaredTypes, null);
      return Operation.COMPLETED;
    }
    return session.describeQuery(
        query,
        declaredTypes,
        types ->
            completeParse(
                name, statement, sql, declaredOids, types.parameterTypes(), types.columns()));
  }

  private static DataType findParameterType(int oid, int index) {
    DataType type = PostgresType.findDataType(oid);
    if (type == null) {
      throw QueryException.createUnsupported(
          "parameter $%d with type OID %s".formatted(index + 1, Integer.toUnsignedString(oid)));
    }
    return type;
  }

  private void completeParse(
      String name,
      @Nullable Statement statement,
      String sql,
      int[] declaredOids,
      List<DataType> resolvedTypes,
      @Nullable List<Column> columns) {
    int[] oids = new int[Math.max(declaredOids.length, resolvedTypes.size())];
    List<DataType> types = new ArrayList<>(oids.length);
    Set<String> oidArrays =
        resolvedTypes.stream().anyMatch(OidArrays::hasEngineType)
            ? OidArrays.findPlaceholders(sql)
            : Set.of();
    for (int index = 0; index < oids.length; index++) {
      DataType type =
          index < declaredOids.length
              ? findParameterType(declaredOids[index], index)
              : DataType.UNKNOWN;
      if (type.kind() != TypeKind.UNKNOWN) {
        oids[index] = declaredOids[index];
      } else {
        type = index < resolvedTypes.size() ? resolvedTypes.get(index) : type;
        type = type.kind() == TypeKind.UNKNOWN ? DataType.TEXT : type;
        oids[index] =
            OidArrays.hasEngineType(type) && oidArrays.contains("$" + (index + 1))
                ? PostgresType.OID.getArrayOid()
                : PostgresType.findOid(type);
      }
      types.add(type);
    }
    session.reserveRequestBytes(0);
    session.objects.addStatement(name, new PreparedStatement(statement, sql, oids, types, columns));
    writer.writeEmptyMessage(MessageWriter.PARSE_COMPLETE);
  }

  Operation handleBind(MessageBody body) {
    String portalName = body.readString();
    PreparedStatement prepared = session.objects.getStatement(body.readString());
    return session.runStatementStep(prepared.sql(), () -> bindPortal(portalName, prepared, body));
  }

  private Operation bindPortal(String portalName, PreparedStatement prepared, MessageBody body) {
    session.checkRunnable(prepared.statement());
    SessionState state = session.getSessionState();
    List<DataType> types = prepared.parameterTypes();
    BitSet binaryParameters = readFormats(body, types.size(), "parameter");
    int parameterCount = body.readUnsignedShort();
    if (parameterCount != types.size()) {
      throw createProtocolError(
          "bind message supplies %d parameters, but the prepared statement requires %d"
              .formatted(parameterCount, types.size()));
    }
    // The values are copied, because the body is valid only during this call.
    List<@Nullable MessageBody> values = new ArrayList<>(parameterCount);
    long parsingBytes = 0;
    for (int index = 0; index < parameterCount; index++) {
      MessageBody value = body.readValue();
      parsingBytes +=
          value == null
              ? 0
              : estimateParsingBytes(types.get(index), value, binaryParameters.get(index));
      values.add(
          value == null
              ? null
              : new MessageBody(Unpooled.wrappedBuffer(value.readRemainingBytes())));
    }
    List<Column> columns = executor.findColumns(prepared);
    BitSet binaryColumns = readFormats(body, columns == null ? 0 : columns.size(), "result");
    body.expectEnd();
    ResultFormat format = new ResultFormat(ResultFormat.Protocol.POSTGRES, binaryColumns);
    session.reserveRequestBytes(RequestSizes.estimateTextBytes(portalName));
    return session.awaitValue(
        session
            .server
            .gateway()
            .runStatementParser(
                state,
                prepared.sql(),
                parsingBytes,
                () -> parseParameters(values, prepared, binaryParameters, state)),
        parameters -> {
          session.objects.addPortal(
              portalName,
              new Portal(
                  prepared,
                  parameters,
                  format,
                  session.transaction.createContext(prepared.statement(), session.objects)));
          writer.writeEmptyMessage(MessageWriter.BIND_COMPLETE);
          return Operation.COMPLETED;
        });
  }

  private static List<ParameterValue> parseParameters(
      List<@Nullable MessageBody> values,
      PreparedStatement prepared,
      BitSet binaryParameters,
      SessionState state) {
    List<DataType> types = prepared.parameterTypes();
    List<ParameterValue> parameters = new ArrayList<>(types.size());
    for (int index = 0; index < types.size(); index++) {
      MessageBody value = values.get(index);
      int oid = prepared.parameterOids()[index];
      ParameterValue parameter =
          value != null && binaryParameters.get(index)
              ? BinaryParameters.decodeParameter(types.get(index), oid, value, index)
              : ParameterValue.parseText(
                  types.get(index),
                  value == null ? null : value.readRemainingText(),
                  state.timeZone());
      StringParameters.checkParameter(parameter, oid, index);
      parameters.add(
          new ParameterValue(
              StringParameters.restoreDeclaredType(parameter.type(), oid), parameter.value()));
    }
    return parameters;
  }

  private static long estimateParsingBytes(DataType type, MessageBody value, boolean isBinary) {
    ByteBuf bytes = value.bytes();
    long byteCount =
        ParsingMemory.estimateBytes(
            type,
            new AsciiString(bytes.array(), bytes.arrayOffset(), bytes.readableBytes(), false));
    if (isBinary
        && type.kind() == TypeKind.ARRAY
        && bytes.readableBytes() >= ARRAY_LENGTH_OFFSET + Integer.BYTES) {
      // Each element has at least its length.
      int elementCount =
          Math.clamp(bytes.getInt(ARRAY_LENGTH_OFFSET), 0, bytes.readableBytes() / Integer.BYTES);
      byteCount += (long) elementCount * ParsingMemory.estimateElementBytes(type);
    }
    return byteCount;
  }

  /**
   * Reads format codes for {@code valueCount} values and returns the indexes of the binary ones.
   */
  private static BitSet readFormats(MessageBody body, int valueCount, String description) {
    int codeCount = body.readUnsignedShort();
    if (codeCount > 1 && codeCount != valueCount) {
      throw createProtocolError(
          "bind message has %d %s formats for %d values"
              .formatted(codeCount, description, valueCount));
    }
    BitSet binaryIndexes = new BitSet(0);
    for (int index = 0; index < codeCount; index++) {
      int code = body.readShort();
      if (code == 1) {
        binaryIndexes.set(index, codeCount == 1 ? valueCount : index + 1);
      } else if (code != 0) {
        throw new QueryException(
            SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
      }
    }
    return binaryIndexes;
  }

  void handleDescribe(MessageBody body) {
    boolean isStatement = readIsStatement(body);
    String name = body.readString();
    body.expectEnd();
    if (isStatement) {
      PreparedStatement prepared = session.objects.getStatement(name);
      writer.writeParameterDescription(prepared.parameterOids());
      describeRows(prepared, ResultFormat.POSTGRES_TEXT);
    } else {
      Portal portal = session.objects.getPortal(name);
      describeRows(portal.getPrepared(), portal.getFormat());
    }
  }

  private void describeRows(PreparedStatement prepared, ResultFormat format) {
    List<Column> columns = executor.findColumns(prepared);
    if (columns == null) {
      writer.writeEmptyMessage(MessageWriter.NO_DATA);
    } else {
      writer.writeRowDescription(columns, format, prepared.hasFixedDecimalTypes());
    }
  }

  Operation handleExecute(MessageBody body) {
    String name = body.readString();
    int rowLimit = body.readInt();
    body.expectEnd();
    return executor.executePortal(
        session.objects.getPortal(name), rowLimit > 0 ? rowLimit : Long.MAX_VALUE, false);
  }

  void handleClose(MessageBody body) {
    boolean isStatement = readIsStatement(body);
    String name = body.readString();
    body.expectEnd();
    if (isStatement) {
      session.objects.closeStatement(name);
    } else {
      session.objects.closePortal(name);
    }
    writer.writeEmptyMessage(MessageWriter.CLOSE_COMPLETE);
  }

  private static boolean readIsStatement(MessageBody body) {
    byte kind = body.readByte();
    if (kind != 'S' && kind != 'P') {
      throw createProtocolError("invalid DESCRIBE or CLOSE message subtype " + kind);
    }
    return kind == 'S';
  }
}
