/**
 * Turns SQL text into syntax trees. A hand-written scanner is the only lexer: it splits statements,
 * finds literals for the plan cache, and feeds the ANTLR parser, which runs only for session
 * statements and for queries that miss the cache.
 */
package io.sluice.sql.parser;
