/**
 * Columns of rows in pooled pages, addressed by row number, for operators that keep their input:
 * sorts and the build side of joins. Small inputs use small arrays instead of pages.
 */
package io.sluice.execution.rows;
