/** The limits on the time and memory of planning. */
package io.sluice.sql.budget;
