/** Functions of dates, times and intervals, and their templates. */
package io.sluice.function.time;
