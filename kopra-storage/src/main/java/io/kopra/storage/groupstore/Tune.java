package io.kopra.storage.groupstore;

final class Tune {
static final boolean NOFILTER=Boolean.getBoolean("nofilter");
static final int LP=Integer.getInteger("lp",4);
static final boolean RANGES=Boolean.getBoolean("ranges");
static final int SEP=Integer.getInteger("sep",24);
static final int SMALL=Integer.getInteger("small",0);
static final int MOVED=Integer.getInteger("moved",1);
static final int AGE=Integer.getInteger("age",1);
static final int GARBAGE=Integer.getInteger("garbage",25);
static final int LEAF=Integer.getInteger("leaf",50);
static final int RETAIN=Integer.getInteger("retain",50);
static final int RATIO=Integer.getInteger("ratio",10);
}
