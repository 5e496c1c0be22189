# Six thousand real processes

## The question

Every figure for 6,000 tablets comes from the simulator. Do 6,000 real processes agree with it, through the loss of a tenth of the machines and then the post's?

One machine cannot answer that. A valley of 150 at 600 packets/s takes 4.6 cores for each 75 nodes with their box, so 6,000 need about 370 cores before
the network between machines takes its share. Eighty machines of 8 cores leave room for that, and for machines that are slower than ours.
