# A union of structs rounded their fields

**Found by** a model that tested the system independently.

**Symptom.** `sum(price.amount)` over a `UNION ALL` of two tables gave 12.6 for 12.649, and a timestamp lost its time.

**Cause.** The union's column had only the struct type of its first branch, and each field's text was parsed as that type.

**Fix.** `ObjectTypes` tracks the set of all struct and map types that a value can have. A field gets their exact common type, or is error 42804. A combination
with a JSON document is 42804 too. It costs nothing at run time.

**Test.** `logic/nested_types.test`.
