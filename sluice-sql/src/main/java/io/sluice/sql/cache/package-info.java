/**
 * The plan cache. Dashboards repeat a few statements with new literals, so plans are kept by the
 * text between the literals, and a hit costs one pass of the scanner and no parsing.
 */
package io.sluice.sql.cache;
