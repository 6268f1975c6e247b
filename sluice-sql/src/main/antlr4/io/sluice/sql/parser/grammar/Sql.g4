// The read-only subset of PostgreSQL's grammar. SqlScanner supplies the tokens, so that the parser
// and the plan cache always agree on where literals are. In a left-recursive rule, an earlier
// alternative has the higher precedence.
grammar Sql;

tokens {
  IDENTIFIER, QUOTED_IDENTIFIER, STRING, NUMBER, PLACEHOLDER, LITERAL_LIST, OPERATOR_SYMBOL,
  UNKNOWN_SYMBOL,

  // Every token from here on is a keyword with the token's name.
  ABORT, ALL, ANALYZE, AND, ANY, ARRAY, AS, ASC, ASOF, AT, BEGIN, BETWEEN, BOTH, BY, CASE, CAST,
  CHARACTERISTICS, CLOSE, COLLATE, COMMIT, CROSS, CUBE, CURRENT, CURRENT_CATALOG, CURRENT_DATE,
  CURRENT_ROLE, CURRENT_SCHEMA, CURRENT_TIME, CURRENT_TIMESTAMP, CURRENT_USER, CURSOR, DAY,
  DEALLOCATE, DECLARE, DEFAULT, DESC, DISCARD, DISTINCT, DOUBLE, ELSE, END, ESCAPE, EXCEPT, EXCLUDE,
  EXISTS, EXPLAIN, EXTRACT, FALSE, FETCH, FILTER, FIRST, FOLLOWING, FOR, FROM, FULL, GROUP,
  GROUPING, GROUPS, HAVING, HOLD, HOUR, IGNORE, ILIKE, IN, INNER, INTERSECT, INTERVAL, INTO, IS, ISNULL,
  JOIN, LAST, LATERAL, LEADING, LEFT, LIKE, LIMIT, LOCAL, LOCALTIME, LOCALTIMESTAMP, MATERIALIZED,
  MINUTE, MONTH, MOVE, NATURAL, NEXT, NO, NOT, NOTNULL, NULL, NULLS, OFFSET, ON, ONLY, OPERATOR,
  OR, ORDER, ORDINALITY, OTHERS, OUTER, OVER, OVERLAPS, OVERLAY, PARTITION, PLACING, POSITION,
  PRECEDING, PRECISION, PREPARE, QUALIFY, RANGE, RECURSIVE, RELEASE, RESET, RESPECT, RETURNING, RIGHT,
  ROLLBACK, ROLLUP, ROW, ROWS, SAVEPOINT, SECOND, SELECT, SESSION, SESSION_USER, SET, SETS, SHOW, SIMILAR, SOME, START,
  SUBSTRING, SYMMETRIC, TABLE, TABLESAMPLE, THEN, TIES, TIME, TIMESTAMP, TO, TRAILING, TRANSACTION,
  TRIM, TRUE, UNBOUNDED, UNION, UNKNOWN, USER, USING, VALUE, VALUES, VARIADIC, VARYING, WHEN, WHERE, WINDOW, WITH,
  WITHIN, WITHOUT, WORK, YEAR, ZONE
}

singleQuery: explain? query ';'* EOF;

explain: EXPLAIN ('(' explainOption (',' explainOption)* ')' | ANALYZE? IDENTIFIER?);

explainOption: label settingValue?;

singleStatement: statement EOF;

// Session statements

statement
  : SET (SESSION CHARACTERISTICS AS)? TRANSACTION transactionWord+                     #setTransaction
  | SET (SESSION | LOCAL)? TIME ZONE (LOCAL | DEFAULT | settingValue)                  #setTimeZone
  | SET (SESSION | LOCAL)? TIME ZONE INTERVAL typeModifiers? STRING label*             #setTimeZoneInterval
  | SET (SESSION | LOCAL)? qualifiedName (TO | '=')?
      (DEFAULT | settingValue (',' settingValue)*)                                     #setSetting
  | SHOW settingName                                                                   #show
  | RESET settingName                                                                  #reset
  | (BEGIN (WORK | TRANSACTION)? | START TRANSACTION) transactionWord*                 #begin
  | (COMMIT | END) (WORK | TRANSACTION)? chain?                                        #commit
  | (ROLLBACK | ABORT) (WORK | TRANSACTION)? (TO SAVEPOINT? identifier | chain)?       #rollback
  | SAVEPOINT identifier                                                               #savepoint
  | RELEASE SAVEPOINT? identifier                                                      #release
  | DISCARD (ALL | identifier)                                                         #discard
  | DEALLOCATE PREPARE? (ALL | identifier)                                             #deallocate
  | DECLARE identifier (IDENTIFIER | NO)* CURSOR ((WITH | WITHOUT) HOLD)? FOR query    #declare
  | (FETCH | MOVE) direction=identifier? (ALL | negative='-'? NUMBER)? (FROM | IN)?
      cursor=identifier                                                                #fetch
  | CLOSE (ALL | identifier)                                                           #close
  ;

// The first word has already selected this rule.
unlisten: IDENTIFIER ('*' | identifier) EOF;

chain: AND NO? IDENTIFIER;

transactionWord: IDENTIFIER | ONLY | NOT | ',';

settingName: ALL | qualifiedName identifier*;

settingValue: STRING | ('+' | '-')? NUMBER | TRUE | FALSE | ON | identifier;

// Queries

query
  : (WITH RECURSIVE? namedQuery (',' namedQuery)*)? queryBody orderBy?
    (limit offset? | offset limit?)? (FOR (IDENTIFIER | NO)+)?
  ;

namedQuery: identifier identifierList? AS (NOT? MATERIALIZED)? '(' query ')' searchOrCycle*;

searchOrCycle
    : IDENTIFIER (IDENTIFIER FIRST BY)? identifier (',' identifier)* SET identifier
      (TO primary DEFAULT primary)? (USING identifier)?
    ;

orderBy: ORDER BY sortItem (',' sortItem)*;

sortItem: expression (ASC | DESC | USING comparison)? (NULLS (FIRST | LAST))?;

limit
  : LIMIT (ALL | expression)
  | FETCH (FIRST | NEXT) primary? (ROW | ROWS) (ONLY | WITH TIES)
  ;

offset: OFFSET expression (ROW | ROWS)?;

queryBody
  : SELECT (ALL | distinct=DISTINCT (ON '(' distinctOn=expressionList ')')?)?
    (selectItem (',' selectItem)*)?
    (INTO qualifiedName)?
    (FROM table (',' table)*)?
    (WHERE where=expression)?
    (GROUP BY groupQuantifier=(ALL | DISTINCT)? groupingElement (',' groupingElement)*)?
    (HAVING having=expression)?
    (WINDOW namedWindow (',' namedWindow)*)?
    (QUALIFY qualify=expression)?                                      #select
  | VALUES '(' expressionList ')' (',' '(' expressionList ')')*        #values
  | TABLE qualifiedName                                                #tableQuery
  | '(' query ')'                                                      #nestedQuery
  | queryBody operator=INTERSECT (ALL | DISTINCT)? queryBody           #setOperation
  | queryBody operator=(UNION | EXCEPT) (ALL | DISTINCT)? queryBody    #setOperation
  ;

selectItem
  : '*'
  | expression (AS label | identifier | ALL | ASC | DEFAULT | DESC | END | LEFT | RIGHT | USER)?
  ;

groupingElement
  : (ROLLUP | CUBE) '(' expressionList ')'
  | GROUPING SETS '(' groupingElement (',' groupingElement)* ')'
  | '(' ')'
  | expression
  ;

namedWindow: identifier AS window;

window
  : '(' identifier?? (PARTITION BY expressionList)? orderBy? frame? ')'
  ;

frame
  : unit=(ROWS | RANGE | GROUPS) (BETWEEN frameBound AND frameBound | frameBound)
    (EXCLUDE (CURRENT ROW | GROUP | TIES | NO OTHERS))?
  ;

frameBound: CURRENT ROW | (UNBOUNDED | expression) (PRECEDING | FOLLOWING);

table
  : table CROSS JOIN tablePrimary                                              #join
  | table NATURAL joinType JOIN tablePrimary                                   #join
  | table ASOF? joinType JOIN right=table (ON expression | USING identifierList (AS identifier)?)  #join
  | tablePrimary                                                               #singleTable
  ;

joinType: INNER? | (LEFT | RIGHT | FULL) OUTER?;

tablePrimary
  : LATERAL? (qualifiedName | CURRENT_SCHEMA) '(' expressionList? ')' (WITH ORDINALITY)?
      (tableAlias | AS? identifier? '(' columnDefinition (',' columnDefinition)* ')')?  #tableFunction
  | LATERAL? ROWS FROM '(' expressionList ')' (WITH ORDINALITY)? tableAlias?       #rowsFrom
  | ONLY? qualifiedName tableAlias? tableSample?                                   #namedTable
  | LATERAL? '(' query ')' tableAlias?                                             #derivedTable
  | '(' table ')' tableAlias?                                                      #nestedTable
  ;

tableAlias: AS? identifier identifierList?;

tableSample: TABLESAMPLE identifier '(' expression ')' (IDENTIFIER '(' expression ')')?;

columnDefinition: identifier dataType;

// Expressions

expression
  : operand predicate?                                                  #predicated
  | expression comparison quantifier                                    #quantifiedComparison
  | expression comparison expression                                    #binaryComparison
  | expression IS NOT? DISTINCT FROM expression                         #distinctTest
  | expression (IS NOT? NULL | ISNULL | NOTNULL)                        #nullTest
  | expression IS NOT? (TRUE | FALSE | UNKNOWN)                         #booleanTest
  | expression IS NOT? IDENTIFIER                                       #propertyTest
  | NOT expression                                                      #negation
  | expression operator=AND expression                                  #logical
  | expression operator=OR expression                                   #logical
  ;

comparison: '=' | '<>' | '!=' | '<' | '<=' | '>' | '>=';

quantifier: (ANY | SOME | ALL) '(' (query | expression) ')';

predicate
  : NOT? BETWEEN SYMMETRIC? operand AND operand                         #between
  | NOT? IN '(' (query | expressionList) ')'                            #in
  | NOT? (LIKE | ILIKE | SIMILAR TO) operand (ESCAPE operand)?          #patternMatch
  | (NOT? (LIKE | ILIKE) | operatorName) quantifier                     #quantifiedOperator
  | OVERLAPS operand                                                    #overlaps
  ;

operand
  : primary                                                             #primaryOperand
  | operator=('+' | '-') operand                                        #unaryOperator
  | operand COLLATE qualifiedName                                       #collate
  | operand AT TIME ZONE operand                                        #atTimeZone
    | operand AT LOCAL                                                    #atLocal
  | operand operator='^' operand                                        #binaryOperator
  | operand operator=('*' | '/' | '%') operand                          #binaryOperator
  | operand operator=('+' | '-') operand                                #binaryOperator
  | OPERATOR_SYMBOL operand                                             #unaryOperator
  | operand operatorName operand                                        #binaryOperator
  ;

operatorName
  : OPERATOR_SYMBOL
  | OPERATOR '(' (identifier '.')?
      (OPERATOR_SYMBOL | comparison | '+' | '-' | '*' | '/' | '%' | '^') ')'
  ;

primary
  : primary '::' dataType                                                      #cast
  | primary '[' (index=expression | lower=expression? ':' upper=expression?) ']'  #subscript
  | (STRING | NUMBER)                                                          #literal
  | (NULL | TRUE | FALSE)                                                      #keywordLiteral
  | PLACEHOLDER                                                                #placeholder
  | INTERVAL STRING intervalFields?                                            #intervalLiteral
  | CAST '(' expression AS dataType ')'                                        #castCall
  | CASE subject=expression? whenClause+ (ELSE otherwise=expression)? END      #caseExpression
  | (EXISTS | ARRAY)? '(' query ')'                                            #subquery
  | ARRAY arrayElements                                                        #arrayConstructor
  | ROW '(' expressionList? ')'                                                #rowConstructor
  | '(' expressionList ')' ('.' label)*                                        #parenthesized
  | EXTRACT '(' (identifier | STRING) FROM expression ')'                      #extract
  | POSITION '(' operand IN operand ')'                                        #position
  | SUBSTRING '(' expression
      (FROM begin=expression (FOR length=expression)? | FOR length=expression (FROM begin=expression)?
      | SIMILAR begin=expression ESCAPE length=expression) ')'                 #substring
  | OVERLAY '(' expression PLACING expression FROM expression (FOR expression)? ')'  #overlay
  | TRIM '(' (BOTH | LEADING | TRAILING)? (characters=expression? FROM)? expressionList ')'  #trim
  | name=(CURRENT_DATE | CURRENT_TIME | CURRENT_TIMESTAMP | LOCALTIME | LOCALTIMESTAMP
      | CURRENT_USER | CURRENT_ROLE | SESSION_USER | USER | CURRENT_CATALOG | CURRENT_SCHEMA)
      ('(' NUMBER? ')')?                                                       #sessionValue
  | (qualifiedName | LEFT | RIGHT)
      '(' (star='*' | (ALL | DISTINCT)? argument (',' argument)* orderBy? nullTreatment?)?
      (NULL ON NULL)? (RETURNING dataType)? ')'
      (WITHIN GROUP '(' withinGroup=orderBy ')')?
      (FILTER '(' WHERE filter=expression ')')? nullTreatment?
      (OVER (identifier | window))?                                            #functionCall
  | baseType STRING                                                            #typedLiteral
  | qualifiedName ('.' star='*')?                                              #columnName
  ;

whenClause: WHEN expression THEN expression;

argument: VARIADIC? (identifier ('=>' | ':='))? expression ((':' | VALUE) jsonValue=expression)?;

arrayElements: '[' (expressionList | arrayElements (',' arrayElements)*)? ']';

// A LITERAL_LIST occurs only as the whole list of IN or ARRAY.
expressionList: LITERAL_LIST | expression (',' expression)*;

dataType: (INTERVAL intervalFields | baseType) (brackets+='[' NUMBER? ']')* (ARRAY ('[' NUMBER ']')?)?;

baseType
  : DOUBLE PRECISION
  | (TIME | TIMESTAMP) typeModifiers? (WITH | WITHOUT) TIME ZONE
  | qualifiedName VARYING? typeModifiers?
  ;

typeModifiers: '(' NUMBER (',' negation='-'? NUMBER)? ')';

intervalFields: intervalField (TO intervalField)?;

intervalField: YEAR | MONTH | DAY | HOUR | MINUTE | SECOND;

// Names

qualifiedName: identifier ('.' label)*;

identifierList: '(' identifier (',' identifier)* ')';

identifier
  : IDENTIFIER | QUOTED_IDENTIFIER
  | ABORT | ASOF | AT | BEGIN | BY | CHARACTERISTICS | CLOSE | COMMIT | CUBE | CURRENT | CURSOR | DAY
  | DEALLOCATE | DECLARE | DISCARD | DOUBLE | ESCAPE | EXCLUDE | EXISTS | EXPLAIN | EXTRACT
  | FILTER | FIRST | FOLLOWING | GROUPING | GROUPS | HOLD | HOUR | IGNORE | INTERVAL | LAST | LOCAL
  | MATERIALIZED | MINUTE | MONTH | MOVE | NEXT | NO | NULLS | OPERATOR | ORDINALITY | OTHERS
  | OVER | OVERLAY | PARTITION | POSITION | PRECEDING | PRECISION | PREPARE | QUALIFY | RANGE | RECURSIVE
  | RELEASE | RESET | RESPECT | ROLLBACK | ROLLUP | ROW | ROWS | SAVEPOINT | SECOND | SESSION | SET | SETS
  | SHOW | START | SUBSTRING | TIES | TIME | TIMESTAMP | TRANSACTION | TRIM | UNBOUNDED | UNKNOWN
  | RETURNING | VALUE | VALUES | VARYING | WITHIN | WITHOUT | WORK | YEAR | ZONE
  ;

// A name after AS or a period, where reserved keywords are allowed too.
label
  : identifier
  | ALL | ANALYZE | AND | ANY | ARRAY | AS | ASC | BETWEEN | BOTH | CASE | CAST | COLLATE | CROSS
  | CURRENT_CATALOG | CURRENT_DATE | CURRENT_ROLE | CURRENT_SCHEMA | CURRENT_TIME
  | CURRENT_TIMESTAMP | CURRENT_USER | DEFAULT | DESC | DISTINCT | ELSE | END | EXCEPT | FALSE
  | FETCH | FOR | FROM | FULL | GROUP | HAVING | ILIKE | IN | INNER | INTERSECT | INTO | IS | ISNULL
  | JOIN | LATERAL | LEADING | LEFT | LIKE | LIMIT | LOCALTIME | LOCALTIMESTAMP | NATURAL | NOT
  | NOTNULL | NULL | OFFSET | ON | ONLY | OR | ORDER | OUTER | OVERLAPS | PLACING | RIGHT | SELECT
  | SESSION_USER | SIMILAR | SOME | SYMMETRIC | TABLE | TABLESAMPLE | THEN | TO | TRAILING | TRUE
  | UNION | USER | USING | VARIADIC | WHEN | WHERE | WINDOW | WITH
  ;

nullTreatment : (IGNORE | RESPECT) NULLS ;
