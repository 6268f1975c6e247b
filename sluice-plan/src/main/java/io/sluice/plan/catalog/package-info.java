/** What planning knows of the stored tables. Storage implements it. */
package io.sluice.plan.catalog;
