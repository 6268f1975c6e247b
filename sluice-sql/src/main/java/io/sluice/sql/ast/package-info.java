/**
 * The syntax tree of a statement. Names are already folded to lower case unless they were quoted.
 * Every {@code position} is a one-based index of a UTF-16 code unit in the parsed text.
 */
package io.sluice.sql.ast;
