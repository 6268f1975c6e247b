package io.sluice.columnar.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CalendarTest {
  private final Random random = new Random(1);

  @Test
  void agreesWithJavaOnDates() {
    for (int iteration = 0; iteration < 50_000; iteration++) {
      long day =
          random.nextBoolean()
              ? random.nextLong(Dates.MIN_DAY, Dates.MAX_DAY - 400)
              : random.nextLong(-40_000, 40_000);
      LocalDate expected = LocalDate.ofEpochDay(day);
      int civilDate = Dates.computeCivilDate(day);
      assertThat(
              LocalDate.of(
                  Dates.getYear(civilDate),
                  Dates.getMonth(civilDate),
                  Dates.getDayOfMonth(civilDate)))
          .isEqualTo(expected);
      assertThat(
              Dates.createDate(
                  expected.getYear(), expected.getMonthValue(), expected.getDayOfMonth()))
          .isEqualTo(day);
      assertThat(Dates.getIsoWeek(day)).isEqualTo(expected.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
      assertThat(Dates.addMonths(day, iteration % 13))
          .isEqualTo(expected.plusMonths(iteration % 13).toEpochDay());
    }
  }

  @Test
  void agreesWithJavaOnTimeZones() {
    for (String name :
        List.of(
            "America/New_York",
            "Europe/Berlin",
            "Australia/Lord_Howe",
            "Pacific/Apia",
            "Africa/Casablanca",
            "UTC")) {
      ZoneId zone = ZoneId.of(name);
      ZoneConverter converter = new ZoneConverter(zone);
      for (int iteration = 0; iteration < 50_000; iteration++) {
        // The JDK may lack the rules of later years than 2025.
        long seconds = 1_800 * random.nextLong(-100_000, 980_000);
        long micros = seconds * Dates.MICROS_PER_SECOND;
        assertThat(converter.getOffset(micros) / Dates.MICROS_PER_SECOND)
            .isEqualTo(zone.getRules().getOffset(Instant.ofEpochSecond(seconds)).getTotalSeconds());
        assertThat(converter.convertToInstant(micros) / Dates.MICROS_PER_SECOND)
            .isEqualTo(
                LocalDateTime.ofEpochSecond(seconds, 0, ZoneOffset.UTC)
                    .atZone(zone)
                    .withLaterOffsetAtOverlap()
                    .toEpochSecond());
      }
    }
  }
}
