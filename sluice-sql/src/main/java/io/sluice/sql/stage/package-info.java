/**
 * Turns an optimized logical plan into stages: it keeps only the columns that are needed, chooses
 * where rows are exchanged, and makes every order total.
 */
package io.sluice.sql.stage;
