/** The operators that evaluate expressions: filter, project, values and table functions. */
package io.sluice.execution.projection;
