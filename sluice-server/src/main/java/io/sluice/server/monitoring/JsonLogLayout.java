package io.sluice.server.monitoring;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import java.io.StringWriter;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.KeyValuePair;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Formats a log event as one JSON object on one line. */
final class JsonLogLayout extends LayoutBase<ILoggingEvent> {
  private static final JsonFactory JSON = new JsonFactory();

  @Override
  public String doLayout(ILoggingEvent event) {
    StringWriter line = new StringWriter();
    try (JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), line)) {
      String loggerName = event.getLoggerName();
      json.writeStartObject()
          .writeStringProperty("time", event.getInstant().toString())
          .writeStringProperty("level", event.getLevel().toString())
          .writeStringProperty("source", loggerName.substring(loggerName.lastIndexOf('.') + 1))
          .writeStringProperty("message", event.getFormattedMessage());
      if (event.getKeyValuePairs() != null) {
        for (KeyValuePair pair : event.getKeyValuePairs()) {
          writeValue(json.writeName(pair.key), pair.value);
        }
      }
      if (event.getThrowableProxy() != null) {
        json.writeStringProperty(
            "exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
      }
      json.writeEndObject();
    }
    return line.append('\n').toString();
  }

  private static void writeValue(JsonGenerator json, @Nullable Object value) {
    switch (value) {
      case null -> json.writeNull();
      case Number number when Double.isFinite(number.doubleValue()) ->
          json.writeNumber(number.toString());
      case Map<?, ?> map -> {
        json.writeStartObject();
        map.forEach((key, element) -> writeValue(json.writeName(String.valueOf(key)), element));
        json.writeEndObject();
      }
      default -> json.writeString(value.toString());
    }
  }
}
