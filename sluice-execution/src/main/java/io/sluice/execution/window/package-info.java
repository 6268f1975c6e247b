/**
 * Window functions over sorted input.
 *
 * <p>Every function reads the buffered rows through cursors that only move forward. A cursor that
 * reaches a row that has not arrived, or that is on disk, suspends its function, so the operator
 * holds only the rows between the first and the last cursor, and can spill those.
 */
package io.sluice.execution.window;
