/** The text of EXPLAIN. */
package io.sluice.sql.explain;
