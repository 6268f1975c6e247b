package io.sluice.sql.parser;

import static java.util.stream.Collectors.joining;

import io.sluice.function.string.QuotingFunctions;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.sql.ast.ExplainOptions;
import io.sluice.sql.ast.Statement;
import io.sluice.sql.ast.Statement.QueryText;
import io.sluice.sql.ast.Statement.TransactionModes;
import io.sluice.sql.parser.grammar.SqlBaseVisitor;
import io.sluice.sql.parser.grammar.SqlParser.*;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Converts the parse tree of a session statement, and the options of EXPLAIN. */
final class StatementBuilder extends SqlBaseVisitor<Statement> {
  private static final Pattern UTC_OFFSET = Pattern.compile("([+-]?)(\\d{1,2}):([0-5]\\d)");

  private static final Pattern TRANSACTION_MODE =
      Pattern.compile(
          "\\G(?:isolation level (serializable|repeatable read|read committed|read uncommitted)"
              + "|read (only|write)|(?:not )?deferrable|,) ");
  private static final Set<String> IGNORED_EXPLAIN_OPTIONS =
      Set.of("verbose", "buffers", "timing", "summary", "settings");

  private final QueryText source;

  StatementBuilder(QueryText source) {
    this.source = source;
  }

  static @Nullable ExplainOptions buildExplainOptions(@Nullable ExplainContext context) {
    if (context == null) {
      return null;
    }
    boolean isAnalyzed = context.ANALYZE() != null;
    boolean isJson = false;
    boolean showsCosts = true;
    if (context.IDENTIFIER() != null && !context.IDENTIFIER().getText().equals("verbose")) {
      throw createSyntaxError("EXPLAIN option", context.IDENTIFIER().getText(), context);
    }
    for (ExplainOptionContext option : context.explainOption()) {
      String name = option.label().getText();
      String value = option.settingValue() == null ? "true" : option.settingValue().getText();
      boolean isEnabled = !Set.of("false", "off", "0").contains(value);
      if (name.equals("analyze")) {
        isAnalyzed = isEnabled;
      } else if (name.equals("costs")) {
        showsCosts = isEnabled;
      } else if (name.equals("format") && Set.of("text", "json").contains(value)) {
        isJson = value.equals("json");
      } else if (!IGNORED_EXPLAIN_OPTIONS.contains(name)) {
        throw QueryException.createUnsupported("EXPLAIN option " + name + " " + value);
      }
    }
    return new ExplainOptions(isAnalyzed, isJson, showsCosts);
  }

  @Override
  public Statement visitSetTransaction(SetTransactionContext context) {
    return new Statement.SetTransaction(
        buildModes(context.transactionWord(), context), context.SESSION() != null);
  }

  @Override
  public Statement visitSetTimeZone(SetTimeZoneContext context) {
    boolean local = context.getChild(1) == context.LOCAL(0);
    return new Statement.SetSetting("timezone", findText(context.settingValue()), local);
  }

  @Override
  public Statement visitSetTimeZoneInterval(SetTimeZoneIntervalContext context) {
    Matcher offset = UTC_OFFSET.matcher(context.STRING().getText());
    List<String> fields = context.label().stream().map(ParserRuleContext::getText).toList();
    if (!offset.matches()
        || !(fields.isEmpty() || String.join(" ", fields).equalsIgnoreCase("hour to minute"))) {
      throw QueryException.createUnsupported(
          "SET TIME ZONE INTERVAL other than '+HH:MM' HOUR TO MINUTE");
    }
    // As a setting's value, a number counts hours east of UTC, and is rounded to minutes.
    double hours = Integer.parseInt(offset.group(2)) + Integer.parseInt(offset.group(3)) / 60.0;
    return new Statement.SetSetting(
        "timezone",
        offset.group(1) + String.format(Locale.ROOT, "%.2f", hours),
        context.LOCAL() != null);
  }

  @Override
  public Statement visitSetSetting(SetSettingContext context) {
    String name = context.qualifiedName().getText().toLowerCase(Locale.ROOT);
    String setting =
        switch (name) {
          case "names" -> "client_encoding";
          case "authorization" -> "session_authorization";
          case "schema" -> "search_path";
          default -> name;
        };
    // Each item of a search path is one exact name, whether it is a string or an identifier.
    String value =
        context.settingValue().stream()
            .map(item ->
                setting.equals("search_path") && item.NUMBER() == null
                    ? QuotingFunctions.quoteIdentifier(item.getText())
                    : item.getText())
            .collect(joining(", "));
    return new Statement.SetSetting(
        setting, context.DEFAULT() == null ? value : null, context.LOCAL() != null);
  }

  @Override
  public Statement visitShow(ShowContext context) {
    return new Statement.ShowSetting(buildSettingName(context.settingName()));
  }

  @Override
  public Statement visitReset(ResetContext context) {
    return new Statement.ResetSetting(buildSettingName(context.settingName()));
  }

  @Override
  public Statement visitBegin(BeginContext context) {
    return new Statement.Begin(
        buildModes(context.transactionWord(), context), context.START() != null);
  }

  @Override
  public Statement visitCommit(CommitContext context) {
    refuseChain(context.chain());
    return new Statement.Commit();
  }

  @Override
  public Statement visitRollback(RollbackContext context) {
    refuseChain(context.chain());
    return context.identifier() == null
        ? new Statement.Rollback()
        : new Statement.RollbackToSavepoint(context.identifier().getText());
  }

  @Override
  public Statement visitSavepoint(SavepointContext context) {
    return new Statement.Savepoint(context.identifier().getText());
  }

  @Override
  public Statement visitRelease(ReleaseContext context) {
    return new Statement.ReleaseSavepoint(context.identifier().getText());
  }

  @Override
  public Statement visitDiscard(DiscardContext context) {
    String target = context.getChild(1).getText();
    return new Statement.Discard(
        switch (target) {
          case "all", "plans", "sequences", "temp" -> target.toUpperCase(Locale.ROOT);
          case "temporary" -> "TEMP";
          default -> throw createSyntaxError("DISCARD target", target, context);
        });
  }

  @Override
  public Statement visitDeallocate(DeallocateContext context) {
    return new Statement.Deallocate(findText(context.identifier()));
  }

  @Override
  public Statement visitDeclare(DeclareContext context) {
    boolean binary = false;
    for (var option : context.IDENTIFIER()) {
      binary |= option.getText().equals("binary");
      if (!Set.of("binary", "scroll", "insensitive", "asensitive").contains(option.getText())) {
        throw createSyntaxError("cursor option", option.getText(), context);
      }
    }
    return new Statement.DeclareCursor(
        context.identifier().getText(),
        extractQuery(context.query()),
        binary,
        context.WITH() != null);
  }

  @Override
  public Statement visitFetch(FetchContext context) {
    String direction = context.direction == null ? "forward" : context.direction.getText();
    if (!direction.equals("forward") && !direction.equals("next")) {
      throw QueryException.createUnsupported("cursor direction " + direction);
    }
    long rowCount = context.ALL() == null ? 1 : Long.MAX_VALUE;
    if (context.NUMBER() != null) {
      rowCount = QueryBuilder.parseInteger(context.NUMBER().getSymbol());
      if (rowCount == 0 || context.negative != null) {
        throw QueryException.createUnsupported("a cursor row count below 1");
      }
    }
    return new Statement.FetchCursor(context.cursor.getText(), rowCount, context.MOVE() != null);
  }

  @Override
  public Statement visitClose(CloseContext context) {
    return new Statement.CloseCursor(findText(context.identifier()));
  }

  private QueryText extractQuery(QueryContext query) {
    int start = query.getStart().getStartIndex();
    return new QueryText(
        source.sql().substring(start), source.offset() + source.sql().codePointCount(0, start));
  }

  private static @Nullable String buildSettingName(SettingNameContext context) {
    if (context.ALL() != null) {
      return null;
    }
    String words = context.qualifiedName().getText() + " " + joinTexts(context.identifier(), " ");
    String name = words.strip().toLowerCase(Locale.ROOT);
    return switch (name) {
      case "time zone" -> "timezone";
      case "transaction isolation level" -> "transaction_isolation";
      case "session authorization" -> "session_authorization";
      default -> name;
    };
  }

  private static TransactionModes buildModes(
      List<TransactionWordContext> words, ParserRuleContext statement) {
    String text = words.isEmpty() ? "" : joinTexts(words, " ") + " ";
    String isolationLevel = null;
    Boolean readOnly = null;
    int end = 0;
    for (Matcher matcher = TRANSACTION_MODE.matcher(text); matcher.find(); end = matcher.end()) {
      if (matcher.group(1) != null) {
        isolationLevel = matcher.group(1);
      } else if (matcher.group(2) != null) {
        readOnly = matcher.group(2).equals("only");
      }
    }
    if (end < text.length()) {
      throw createSyntaxError("transaction mode", text.substring(end).strip(), statement);
    }
    return new TransactionModes(isolationLevel, readOnly);
  }

  private static String joinTexts(List<? extends ParserRuleContext> contexts, String separator) {
    return contexts.stream().map(ParserRuleContext::getText).collect(joining(separator));
  }

  private static @Nullable String findText(@Nullable ParserRuleContext context) {
    return context == null ? null : context.getText();
  }

  private static void refuseChain(@Nullable ChainContext context) {
    if (context != null && !context.IDENTIFIER().getText().equals("chain")) {
      throw createSyntaxError("transaction option", context.IDENTIFIER().getText(), context);
    } else if (context != null && context.NO() == null) {
      throw QueryException.createUnsupported("AND CHAIN");
    }
  }

  private static QueryException createSyntaxError(
      String subject, String value, ParserRuleContext statement) {
    return new QueryException(
            SqlState.SYNTAX_ERROR, "unrecognized %s \"%s\"".formatted(subject, value))
        .withPosition(QueryBuilder.findPosition(statement));
  }
}
