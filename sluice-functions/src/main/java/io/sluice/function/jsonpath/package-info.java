/** The SQL/JSON path language, over the trees of {@link io.sluice.columnar.text.JsonTree}. */
package io.sluice.function.jsonpath;
