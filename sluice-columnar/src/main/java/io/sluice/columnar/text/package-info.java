/** PostgreSQL's text form of every type, with DateStyle ISO and IntervalStyle postgres. */
package io.sluice.columnar.text;
