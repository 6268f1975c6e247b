package io.sluice.sql.ast;

import java.util.List;

/**
 * A type as written in a cast. Names of several words are reduced to PostgreSQL's internal name,
 * such as {@code float8} or {@code timestamptz}.
 */
public record TypeName(String name, List<Integer> modifiers, boolean array, int position) {}
