/** PostgreSQL's order of the values of each type. */
package io.sluice.columnar.order;
