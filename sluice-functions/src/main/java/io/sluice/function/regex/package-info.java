/**
 * PostgreSQL's regular expressions on UTF-8 bytes, in time linear in the text.
 *
 * <p>A pattern becomes a Thompson program. A lazily built DFA decides whether it matches, at one
 * table look-up for each character. Only if positions or groups are needed does a backtracker run,
 * which visits each pair of instruction and position once. {@code journal/regular-expressions.md}
 * compares this with RE2/J.
 */
package io.sluice.function.regex;
