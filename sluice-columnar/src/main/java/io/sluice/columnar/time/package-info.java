/** The proleptic Gregorian calendar and time zones, on days and microseconds since 1970. */
package io.sluice.columnar.time;
