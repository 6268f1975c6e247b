package io.sluice.bench.live;

import io.sluice.bench.workload.Request;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** Moves a request's time range so that it ends at the present. */
public final class PresentRequests {
  static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss");

  private PresentRequests() {}

  /** Shifts the placeholders named {@code *_time} equally, the latest to {@code presentTime}. */
  public static Request shiftRequest(Request request, LocalDateTime presentTime) {
    Map<String, LocalDateTime> times = new HashMap<>();
    request
        .binding()
        .forEach((name, value) -> {
          if (name.endsWith("_time")) {
            times.put(name, LocalDateTime.parse(value, TIMESTAMP_FORMAT));
          }
        });
    Duration offset = Duration.between(Collections.max(times.values()), presentTime);
    Map<String, String> binding = new HashMap<>(request.binding());
    times.forEach((name, time) -> binding.put(name, TIMESTAMP_FORMAT.format(time.plus(offset))));
    return new Request(request.query(), request.bindingIndex(), binding);
  }
}
