/**
 * What a session may see of the data's schema, and the virtual tables of {@code pg_catalog}, {@code
 * information_schema} and {@code system} that describe it to PostgreSQL clients.
 */
package io.sluice.sql.catalog;
