/** Functions and operators of json and jsonb. */
package io.sluice.function.json;
